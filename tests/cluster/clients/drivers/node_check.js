// Checks node-postgres. Argument: a table made by test_drivers.py.
const assert = require('assert');
const { Pool } = require('pg');

async function checkDriver(table) {
  const pool = new Pool();
  const time = new Date('2027-03-04T05:06:07.123Z');
  const typed = await pool.query(
    'SELECT $1::int AS count, $2::timestamptz AS time, $3::numeric AS price, $4::text AS note',
    [7, time, '12.50', null]);
  assert.deepStrictEqual(typed.rows, [{ count: 7, time, price: '12.50', note: null }]);

  const listed = await pool.query(
    `SELECT site FROM ${table} WHERE site = ANY($1) AND $2 = ANY($3) ORDER BY 1`,
    [[3, null, 1], 'a"b', ['c,d', 'a"b']]);
  assert.deepStrictEqual(listed.rows, [{ site: 1 }, { site: 3 }]);

  const take = (site, amount) =>
    `UPDATE ${table} SET amount = amount - ${amount} WHERE site = ${site} AND id = 1;`;
  const bookings = Array.from({ length: 10 }, async () => {
    for (;;) {
      try {
        return await pool.query(take(1, 1) + take(2, 1));
      } catch (error) {
        if (!['40001', '40P01'].includes(error.code)) throw error;
      }
    }
  });
  for (const results of await Promise.all(bookings)) {
    assert.deepStrictEqual(results.map((result) => result.rowCount), [1, 1]);
  }
  await assert.rejects(pool.query(take(1, 1) + take(2, 1000)),
    { code: '23514', table, constraint: 'in_stock' });

  const client = await pool.connect();
  await client.query('BEGIN');
  for (const site of [1, 2]) {
    const text = `SELECT amount FROM ${table} WHERE site = $1`;
    const result = await client.query({ name: 'read', text, values: [site] });
    assert.deepStrictEqual(result.rows, [{ amount: 90 }]);
  }
  await client.query('COMMIT');
  client.release();
  await pool.end();
}

checkDriver(process.argv[2]).catch((error) => {
  console.error(error);
  process.exit(1);
});
