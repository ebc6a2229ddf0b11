CREATE TABLE users (
  ID bigint(20) unsigned NOT NULL auto_increment,
  login varchar(60) NOT NULL default '',
  email varchar(100) NOT NULL default '',
  registered datetime NOT NULL default '1970-01-01 00:00:00',
  status int(11) NOT NULL default '0',
  PRIMARY KEY  (ID),
  KEY login_key (login)
) DEFAULT CHARACTER SET utf8 COLLATE utf8_general_ci;
CREATE TABLE postmeta (
  meta_id bigint(20) unsigned NOT NULL auto_increment,
  post_id bigint(20) unsigned NOT NULL default '0',
  meta_key varchar(255) default NULL,
  meta_value longtext,
  PRIMARY KEY  (meta_id),
  KEY post_id (post_id),
  KEY meta_key (meta_key(191))
) DEFAULT CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_520_ci;
INSERT INTO users (login, email) VALUES ('admin', 'admin@example.com'), ('Zoë', 'zoe@example.com'), ('zoe', 'ADMIN@example.org');
INSERT INTO postmeta (post_id, meta_key, meta_value) VALUES (1, '_edit_lock', '17'), (1, 'Straße', REPEAT('x', 5000)), (2, 'strasse', '😀'), (2, NULL, NULL);
SELECT meta_id FROM postmeta WHERE meta_key = 'STRASSE' ORDER BY meta_id;
SELECT meta_id FROM postmeta WHERE meta_key LIKE '\_edit%';
ALTER TABLE postmeta ADD INDEX meta_value (meta_value);
ALTER TABLE postmeta ADD INDEX meta_value (meta_value(1000));
ALTER TABLE postmeta ADD INDEX meta_value (meta_value(32), meta_key(20));
SELECT meta_id FROM postmeta WHERE meta_value = '17';
ALTER TABLE postmeta ADD UNIQUE KEY meta_id (meta_id), DROP PRIMARY KEY, ADD PRIMARY KEY (post_id, meta_id), DROP KEY post_id;
ALTER TABLE postmeta DROP INDEX meta_key, ADD INDEX meta_key (meta_key(100));
SHOW CREATE TABLE postmeta;
ALTER TABLE users CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_520_ci;
ALTER TABLE users ADD UNIQUE KEY login (login);
ALTER TABLE users ADD UNIQUE KEY email (email(5));
ALTER TABLE users ADD UNIQUE KEY email (email(16));
INSERT INTO users (login, email) VALUES ('other', 'Admin@example.co.uk');
SELECT ID FROM users WHERE email = 'admin@example.org';
ALTER TABLE users CHANGE COLUMN email email varchar(16) NOT NULL default '';
ALTER TABLE users ENGINE=InnoDB ROW_FORMAT=DYNAMIC;
