CREATE TABLE `schema_migrations` (`version` varchar(255) NOT NULL PRIMARY KEY);
CREATE TABLE `accounts` (`id` bigint NOT NULL AUTO_INCREMENT PRIMARY KEY, `name` varchar(255) DEFAULT '' NOT NULL,
  `admin` tinyint(1) DEFAULT FALSE NOT NULL, `settings` json, `bio` text, `score` float(24), `created_at` datetime(6) NOT NULL,
  UNIQUE INDEX `index_accounts_on_name` (`name`)) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4;
INSERT INTO `accounts` (`name`, `settings`, `created_at`) VALUES ('a', '{"b":1,"a":[]}', '2025-01-02 03:04:05.678901'), ('b', NULL, '2025-02-01');
SELECT `accounts`.* FROM `accounts` WHERE `accounts`.`settings` IS NULL;
ALTER TABLE `accounts` ADD `balance` decimal(10,2) DEFAULT '0.0' NOT NULL COMMENT 'in euros' AFTER `name`;
CREATE INDEX `index_accounts_on_admin_and_created_at` ON `accounts` (`admin`, `created_at` DESC) ALGORITHM = INPLACE;
SELECT id FROM accounts WHERE admin = FALSE AND created_at < '2026-01-01' ORDER BY created_at DESC LIMIT 5;
ALTER TABLE `accounts` RENAME INDEX `index_accounts_on_name` TO `index_accounts_on_handle`;
ALTER TABLE `accounts` RENAME COLUMN `name` TO `handle`;
ALTER TABLE `accounts` ALTER COLUMN `admin` SET DEFAULT TRUE;
ALTER TABLE `accounts` ADD COLUMN `notes` longtext DEFAULT ('it''s new') NOT NULL, ADD `tags` json DEFAULT (JSON_ARRAY()), ADD `rank` int DEFAULT (-1);
ALTER TABLE `accounts` ALTER COLUMN `bio` SET DEFAULT (_utf8mb4'none');
ALTER TABLE `accounts` MODIFY `bio` text DEFAULT (_utf8mb4'none');
INSERT INTO `accounts` (`handle`, `created_at`) VALUES ('c', '2025-03-01');
ALTER TABLE `accounts` ALTER COLUMN `notes` DROP DEFAULT;
ALTER TABLE `accounts` ADD CONSTRAINT `accounts_handle_admin_uniq` UNIQUE (`handle`, `admin`);
ALTER TABLE `accounts` ALTER INDEX `accounts_handle_admin_uniq` INVISIBLE;
SHOW CREATE TABLE accounts;
SELECT id FROM accounts FORCE INDEX (accounts_handle_admin_uniq);
ALTER TABLE `accounts` DROP CONSTRAINT `accounts_handle_admin_uniq`;
CREATE TABLE `app_tag` (`id` integer NOT NULL PRIMARY KEY, `weight` double precision NULL, `price` numeric(6, 2) NOT NULL, `uses` integer UNSIGNED NOT NULL);
INSERT INTO `app_tag` VALUES (-3, NULL, 1, 1), (7, 0.5, 2.5, 2);
ALTER TABLE `app_tag` MODIFY `id` bigint AUTO_INCREMENT NOT NULL;
DELETE FROM `app_tag` WHERE `id` = 7;
INSERT INTO `app_tag` (`price`, `uses`) VALUES (3, 3);
RENAME TABLE `app_tag` TO `app_label`;
CREATE TABLE sessions (
  id BINARY(16) NOT NULL DEFAULT (UUID_TO_BIN(UUID())),
  token CHAR(36) NOT NULL DEFAULT (uuid()),
  day DATE DEFAULT (CURRENT_DATE),
  created DATETIME DEFAULT (now()),
  seen TIMESTAMP(3) NOT NULL DEFAULT (now(3)) ON UPDATE CURRENT_TIMESTAMP(3),
  CONSTRAINT sessions_id PRIMARY KEY (id)
);
SHOW CREATE TABLE sessions;
INSERT INTO sessions () VALUES (), (), ();
SELECT COUNT(DISTINCT token) tokens, SUM(day = DATE(created)) dates, SUM(TIMESTAMPDIFF(SECOND, created, seen)) seconds FROM sessions;
TRUNCATE sessions;
ALTER TABLE sessions DROP PRIMARY KEY, ADD COLUMN number SERIAL FIRST, ADD PRIMARY KEY (number);
CREATE TABLE `app_country` (`code` varchar(2) NOT NULL PRIMARY KEY, `rank` integer UNSIGNED NOT NULL CHECK (`rank` >= 0));
INSERT INTO `app_country` VALUES ('fr', 1), ('DE', 2), ('at', 3);
ALTER TABLE `app_country` ADD CONSTRAINT `app_country_rank_check` CHECK ((`rank` >= 0));
ALTER TABLE `app_country` DROP PRIMARY KEY, ADD COLUMN `id` bigint AUTO_INCREMENT NOT NULL PRIMARY KEY, ADD UNIQUE (`code`), ALGORITHM=COPY, LOCK=SHARED;
CREATE TABLE events (
  id BINARY(16) DEFAULT (UUID_TO_BIN(UUID(), 1)),
  position INT,
  created DATETIME DEFAULT (UTC_TIMESTAMP),
  seconds BIGINT DEFAULT (UNIX_TIMESTAMP()),
  PRIMARY KEY `PRIMARY` (id)
);
SHOW CREATE TABLE events;
INSERT INTO events (position) VALUES (1), (2), (3);
SELECT position, SUBSTRING(BIN_TO_UUID(id, 1), 15, 1) version, UNIX_TIMESTAMP(created) - seconds skew FROM events ORDER BY id;
TRUNCATE events;
ALTER TABLE `app_country` ADD COLUMN `flag` longblob DEFAULT (X'61ff') NOT NULL;
