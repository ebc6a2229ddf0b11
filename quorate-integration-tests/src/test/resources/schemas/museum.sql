CREATE TABLE lenders (
  LenderNo bigint(20) unsigned NOT NULL auto_increment,
  open_loans int(11) NOT NULL default '0',
  contact varchar(90) NOT NULL default '',
  nickname varchar(48) NOT NULL default '',
  last_audit datetime NOT NULL default '1970-01-01 00:00:00',
  PRIMARY KEY  (LenderNo),
  KEY by_nickname (nickname)
) DEFAULT CHARACTER SET utf8 COLLATE utf8_general_ci;
CREATE TABLE exhibits (
  number bigint(20) unsigned NOT NULL auto_increment,
  title varchar(255) default NULL,
  essay longtext,
  room bigint(20) unsigned NOT NULL default '0',
  PRIMARY KEY  (number),
  KEY room (room),
  KEY title (title(191))
) DEFAULT CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_520_ci;
INSERT INTO lenders (nickname, contact) VALUES ('loans', 'loans@example.com'), ('Zoë', 'zoe@example.com'), ('zoe', 'LOANS@example.org');
INSERT INTO exhibits (room, title, essay) VALUES (1, '_draft_7', '17'), (1, 'Straße', REPEAT('x', 5000)), (2, 'strasse', '😀'), (2, NULL, NULL);
SELECT number FROM exhibits WHERE title = 'STRASSE' ORDER BY number;
SELECT number FROM exhibits WHERE title LIKE '\_draft%';
ALTER TABLE exhibits ADD INDEX essay (essay);
ALTER TABLE exhibits ADD INDEX essay (essay(1000));
ALTER TABLE exhibits ADD INDEX essay (essay(32), title(20));
SELECT number FROM exhibits WHERE essay = '17';
ALTER TABLE exhibits ADD UNIQUE KEY number (number), DROP PRIMARY KEY, ADD PRIMARY KEY (room, number), DROP KEY room;
ALTER TABLE exhibits DROP INDEX title, ADD INDEX title (title(100));
SHOW CREATE TABLE exhibits;
ALTER TABLE lenders CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_520_ci;
ALTER TABLE lenders ADD UNIQUE KEY nickname (nickname);
ALTER TABLE lenders ADD UNIQUE KEY contact (contact(5));
ALTER TABLE lenders ADD UNIQUE KEY contact (contact(16));
INSERT INTO lenders (nickname, contact) VALUES ('other', 'Loans@example.co.uk');
SELECT LenderNo FROM lenders WHERE contact = 'loans@example.org';
ALTER TABLE lenders CHANGE COLUMN contact contact varchar(16) NOT NULL default '';
ALTER TABLE lenders ENGINE=InnoDB ROW_FORMAT=DYNAMIC;
