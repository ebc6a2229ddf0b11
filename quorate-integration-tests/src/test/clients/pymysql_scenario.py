"""Usage: python3 pymysql_scenario.py OPTION_FILE DATABASE"""

import datetime
import decimal
import sys
import unittest

import pymysql

check = unittest.TestCase()
connection = pymysql.connect(read_default_file=sys.argv[1])
connection.select_db(sys.argv[2])
cursor = connection.cursor()
cursor.execute("""CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(20), price DECIMAL(8,2), weight DOUBLE,
    created_at DATETIME(6), duration TIME, content BLOB)""")
expected_rows = (
    (1, "it's \\ ☕", decimal.Decimal("3.50"), 1.5e-3, datetime.datetime(2024, 2, 29, 1, 2, 3, 4),
     datetime.timedelta(hours=30), b"\x00\xff'"),
    (2, None, None, None, None, None, None),
)
cursor.executemany("INSERT INTO items VALUES (%s, %s, %s, %s, %s, %s, %s)", expected_rows)
connection.commit()
check.assertEqual(cursor.execute("DELETE FROM items"), 2)
connection.rollback()
cursor.execute("SELECT * FROM items ORDER BY id")
check.assertEqual(cursor.fetchall(), expected_rows)

check.assertRaises(pymysql.IntegrityError, cursor.execute, "INSERT INTO items (id) VALUES (1)")
cursor.execute("INSERT IGNORE INTO items (id) VALUES (1)")
check.assertEqual([warning[1] for warning in connection.show_warnings()], [1062])

cursor.execute("ALTER TABLE items MODIFY id BIGINT NOT NULL, ADD COLUMN stock INT NOT NULL DEFAULT 7")
cursor.execute("SELECT * FROM items ORDER BY id")
check.assertEqual(cursor.fetchall(), tuple(row + (7,) for row in expected_rows))
connection.ping(reconnect=False)
connection.close()

latin1_cursor = pymysql.connect(read_default_file=sys.argv[1], database=sys.argv[2], charset="latin1").cursor()
latin1_cursor.execute("UPDATE items SET name = %s WHERE id = 2", "é€")
latin1_cursor.execute("SELECT name, HEX(name) FROM items WHERE id = 2")
check.assertEqual(latin1_cursor.fetchone(), ("é€", "C3A9E282AC"))
print("passed")
