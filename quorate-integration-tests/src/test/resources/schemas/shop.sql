create table if not exists products (
  id int(10) unsigned not null auto_increment,
  sku char(12) character set ascii collate ascii_bin not null,
  title varchar(120) not null,
  price float not null default 0,
  stock smallint default null,
  state enum('draft','live') not null default 'draft',
  active bool not null default 1,
  barcode varchar(14),
  released varchar(10),
  primary key (id) using btree, unique (sku), index (state, price)
) engine = innodb auto_increment = 1000 default charset = latin1 comment 'catalog';
CREATE TABLE order_items (
  order_id INT NOT NULL, -- no foreign key
  line TINYINT UNSIGNED NOT NULL,
  quantity INT NOT NULL DEFAULT 1,
  cents INT,
  shipped TIMESTAMP NULL DEFAULT NULL,
  PRIMARY KEY (order_id, line)
);
insert into products (sku, title, price, stock, barcode, released) values ('A-1', 'Café crème', 3.3, null, '0004001', '2024-02-29'), ('a-1', 'cafe creme', 19.99, 300, '17', null);
INSERT INTO order_items VALUES (1, 1, 2, 660, '2025-06-01 12:00:00'), (1, 2, 1, 1999, NULL), (2, 1, 5, NULL, NULL);
alter table products modify price decimal(12,2) unsigned not null default 0.00;
alter table products modify stock tinyint unsigned;
update products set stock = 0 where stock is null;
alter table products modify column stock int unsigned not null default 0 after title;
alter table products modify state enum('archived','draft','live') not null default 'live';
alter table products change barcode ean bigint unsigned, modify released date;
alter table products convert to character set utf8mb4 collate utf8mb4_unicode_ci;
alter table products add unique index by_title (title);
alter table products modify title varchar(200) collate utf8mb4_bin not null, add unique index by_title (title);
alter table products add (weight decimal(8,3), origin char(2) default 'DE'), drop column active;
alter table products modify state varchar(16) not null default 'live', modify id bigint unsigned not null auto_increment;
alter table products auto_increment = 5000, comment = 'all products';
insert into products set sku = 'B-2', title = 'Tea';
alter table products modify title text not null;
alter table products drop index by_title, modify title text not null, add key (title(30), price desc);
ALTER TABLE order_items MODIFY order_id BIGINT UNSIGNED NOT NULL, MODIFY shipped DATETIME(3), MODIFY cents VARCHAR(10);
ALTER TABLE order_items ADD COLUMN shop_id SMALLINT NOT NULL DEFAULT 1 FIRST, DROP PRIMARY KEY, ADD PRIMARY KEY (shop_id, order_id DESC, line);
ALTER TABLE order_items DROP PRIMARY KEY, ADD PRIMARY KEY (order_id);
ALTER TABLE order_items DROP COLUMN line;
ALTER TABLE order_items FORCE;
SHOW CREATE TABLE order_items;
ALTER TABLE order_items RENAME TO order_lines;
ALTER TABLE order_lines ADD gift BIT(1) NOT NULL DEFAULT b'0', ADD vintage YEAR(4) DEFAULT '2020', MODIFY cents INT, RENAME TO lines2;
INSERT INTO lines2 (order_id, line, gift, vintage) VALUES (3, 1, TRUE, 99), (3, 2, _binary '\0', '2024');
SELECT order_id, gift, vintage + 1 next FROM lines2 WHERE gift = b'1' OR vintage >= '2024';
SELECT * FROM order_lines;
ALTER TABLE lines2 MODIFY gift BOOLEAN NOT NULL, RENAME AS products;
ALTER TABLE lines2 MODIFY gift BOOLEAN NOT NULL;
DROP INDEX state ON products;
