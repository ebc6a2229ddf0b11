-- In the style of Django 5
CREATE TABLE `shop_order` (`id` bigint AUTO_INCREMENT NOT NULL PRIMARY KEY, `uuid` char(32) NOT NULL UNIQUE, `quantity` integer UNSIGNED NOT NULL CHECK (`quantity` >= 0), `price` numeric(10, 2) NOT NULL, `total` numeric(12, 2) GENERATED ALWAYS AS ((`price` * `quantity`)) STORED, `is_paid` bool DEFAULT 0 NOT NULL, `paid_at` datetime(6) NULL, `data` json DEFAULT ('{}') NOT NULL, `created` datetime(6) DEFAULT (CURRENT_TIMESTAMP(6)) NOT NULL, CONSTRAINT `paid_has_date` CHECK ((NOT (`is_paid` = 1) OR `paid_at` IS NOT NULL)));
INSERT INTO `shop_order` (`uuid`, `quantity`, `price`, `data`, `created`) VALUES ('a', 3, '9.99', '{"gift": true, "tags": ["x"]}', '2026-01-02 03:04:05.678900');
ALTER TABLE `shop_order` ADD CONSTRAINT `has_tags` CHECK (JSON_CONTAINS_PATH(`data`, 'one', '$."tags"'));
SELECT `total` FROM `shop_order` WHERE JSON_EXTRACT(`shop_order`.`data`, '$."gift"') = JSON_EXTRACT('true', '$') AND JSON_CONTAINS(`shop_order`.`data`, '{"tags": ["x"]}');
-- In the style of Rails 7
CREATE TABLE `ticket_orders` (`id` bigint NOT NULL AUTO_INCREMENT PRIMARY KEY, `number` varchar(32) NOT NULL, `email` varchar(255), `email_lower` varchar(255) AS (LOWER(email)), `fare` decimal(10,2) DEFAULT 0.0 NOT NULL, `weight` float(24), `confirmed` tinyint(1) DEFAULT FALSE, `lock_version` int DEFAULT 0 NOT NULL, UNIQUE INDEX `index_ticket_orders_on_number` (`number`), INDEX `index_ticket_orders_on_email_lower` (`email_lower`), CONSTRAINT chk_rails_1f2e3d4c5b CHECK (fare >= 0)) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;
INSERT INTO `ticket_orders` (`number`, `email`) VALUES ('R1', 'Ann@Example.com');
-- In the style of Hibernate 6
create table purchase_order (amount decimal(38,2) not null, express bit not null, priority tinyint check (priority between 0 and 2), quantity integer not null check ((quantity>=1) and (quantity<=999)), rate float(53), id bigint not null, tenant binary(16), DTYPE varchar(31) not null check (DTYPE in ('Retail','Wholesale')), status enum ('NEW','PAID'), primary key (id), check (DTYPE <> 'Wholesale' or (tenant is not null))) engine=InnoDB;
insert into purchase_order (amount, express, quantity, id, DTYPE) values (5, 1, 1, 1, 'Retail');
update purchase_order set DTYPE = 'Wholesale';
-- In the style of Laravel 11
create table `orders` (`id` bigint unsigned not null auto_increment primary key, `reference` char(26) not null, `meta` json null, `channel` varchar(255) as (json_unquote(json_extract(`meta`, '$."channel"'))), `deleted_at` timestamp null, `not_deleted` tinyint(1) as (IF(deleted_at IS NULL, 1, NULL)) stored, `discount` double not null default '0') default character set utf8mb4 collate 'utf8mb4_unicode_ci';
alter table `orders` add unique `orders_reference_not_deleted_unique`(`reference`, `not_deleted`);
insert into `orders` (`reference`, `meta`, `deleted_at`) values ('a', '{"channel": "web"}', '2026-01-01'), ('a', null, null);
update `orders` set `deleted_at` = null where json_unquote(json_extract(`meta`, '$."channel"')) = 'web';
-- In the style of SQLAlchemy 2 and Drizzle
CREATE TABLE sales_order (id INTEGER NOT NULL AUTO_INCREMENT, shipped BOOL, net NUMERIC(12, 2), gross NUMERIC(12, 2) GENERATED ALWAYS AS (round(net * 1.19, 2)) STORED, PRIMARY KEY (id), CHECK (shipped IN (0, 1)));
CREATE TABLE `carts` (`id` serial AUTO_INCREMENT NOT NULL, `cents` int, CONSTRAINT `carts_id` PRIMARY KEY(`id`), CONSTRAINT `cents_check` CHECK(`carts`.`cents` > 0));
-- Without a framework
CREATE TABLE customer_orders (
  id BIGINT UNSIGNED NOT NULL AUTO_INCREMENT,
  public_id BINARY(16) NOT NULL,
  public_text CHAR(36) GENERATED ALWAYS AS (BIN_TO_UUID(public_id)) VIRTUAL,
  email VARCHAR(254) NOT NULL CHECK (email REGEXP '^[^@ ]+@[a-z0-9-]+(\\.[a-z0-9-]+)+$'),
  currency CHAR(3) CHARACTER SET ascii NOT NULL DEFAULT 'USD' CHECK (currency = UPPER(currency) AND CHAR_LENGTH(currency) = 3),
  status ENUM('new', 'paid', 'shipped') NOT NULL DEFAULT 'new',
  flags SET('gift', 'fraud') NOT NULL DEFAULT '',
  address JSON CHECK (JSON_TYPE(address) = 'OBJECT'),
  payload LONGTEXT CHECK (JSON_VALID(payload)),
  country CHAR(2) AS (address->>'$.country'),
  floor_number INT AS (JSON_VALUE(address, '$.floor' RETURNING SIGNED)),
  placed_at DATETIME(3) NOT NULL,
  placed_on DATE AS (DATE(placed_at)) STORED,
  due_at DATETIME AS (placed_at + INTERVAL 30 DAY),
  shipped_at DATETIME(3),
  PRIMARY KEY (id),
  KEY by_country (country, placed_on DESC),
  CONSTRAINT shipped_has_date CHECK ((status = 'shipped') = (shipped_at IS NOT NULL)),
  CONSTRAINT shipped_later CHECK (CASE WHEN shipped_at IS NULL THEN 1 ELSE shipped_at >= placed_at END = 1)
) ROW_FORMAT=DYNAMIC;
INSERT INTO customer_orders (public_id, email, address, placed_at) VALUES ('0123456789abcdef', 'a@example.com', '{"country": "DE", "floor": 3}', '2026-01-31 23:59:59.900');
UPDATE customer_orders SET status = 'shipped';
UPDATE customer_orders SET payload = '{';
SELECT id FROM customer_orders WHERE country = 'de' AND placed_on = '2026-01-31';
-- In the style of mysqldump 8.4
CREATE TABLE `dumped_orders` (
  `id` int NOT NULL,
  `doc` json DEFAULT NULL,
  `state` varchar(8) CHARACTER SET latin1 COLLATE latin1_swedish_ci NOT NULL,
  `open` tinyint(1) GENERATED ALWAYS AS ((`state` in (_latin1'new',_latin1'paid'))) STORED NOT NULL,
  `sku` varchar(20) COLLATE utf8mb4_unicode_ci GENERATED ALWAYS AS (json_value(`doc`, _utf8mb4'$.sku' returning char(512))) VIRTUAL,
  PRIMARY KEY (`id`),
  CONSTRAINT `dumped_orders_chk_1` CHECK ((not((`state` like _utf8mb3'it\'s%')))),
  CONSTRAINT `dumped_orders_chk_2` CHECK ((`id` > -(1))) /*!80016 NOT ENFORCED */
) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_unicode_ci;
INSERT INTO `dumped_orders` (`id`, `doc`, `state`) VALUES (-5,'{\"sku\": \"A\"}','PAID')
