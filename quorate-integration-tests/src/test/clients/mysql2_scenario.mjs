// Usage: node mysql2_scenario.mjs OPTION_FILE DATABASE
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import mysql from 'mysql2/promise';

const [optionFile, database] = process.argv.slice(2);
const { host, port, user, password } = Object.fromEntries(
  readFileSync(optionFile, 'utf8').split('\n').map((line) => line.split('=')));
const connection = await mysql.createConnection({ host, port, user, password, database, multipleStatements: true });

await connection.query(`CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE,
  price DECIMAL(8,2), created_at DATETIME(3), content BLOB, attributes JSON)`);
const item = {
  name: 'caffè ☕', price: '3.50', created_at: new Date(2024, 1, 29, 12, 30, 1, 250), content: Buffer.from([0, 255, 39]),
};
const [{ insertId }] = await connection.query('INSERT INTO items SET ?', item);
assert.equal(insertId, 1);
await assert.rejects(connection.query('INSERT INTO items SET ?', item), { code: 'ER_DUP_ENTRY' });
const [update] = await connection.execute('UPDATE items SET attributes = ? WHERE id = ?', [{ sizes: [1, 2] }, 1]);
assert.equal(update.changedRows, 1);

const selectItems = async () => (await connection.execute('SELECT * FROM items WHERE id = ? LIMIT ?', [1, '5']))[0];
const expectedItem = { id: 1, ...item, attributes: { sizes: [1, 2] } };
assert.deepEqual(await selectItems(), [expectedItem]);
await connection.query('ALTER TABLE items ADD COLUMN stock INT NOT NULL DEFAULT 7, ALGORITHM=COPY');
assert.deepEqual(await selectItems(), [{ ...expectedItem, stock: 7 }]);

for (const resetSession of [() => connection.reset(), () => connection.changeUser({ user, password, database })]) {
  const [[, rows]] = await connection.query('SET @value = 5; SELECT @value AS value');
  assert.deepEqual(rows, [{ value: 5 }]);
  await resetSession();
  assert.deepEqual((await connection.query('SELECT @value AS value'))[0], [{ value: null }]);
}
await connection.ping();
await assert.rejects(connection.changeUser({ user, password: 'wrong' }), { code: 'ER_ACCESS_DENIED_ERROR' });
connection.destroy();
console.log('passed');
