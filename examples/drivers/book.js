// Books in one round trip, through the procedure in schema.sql.
const { randomUUID } = require('crypto');
const { Client } = require('pg');

async function bookSlot() {
  // Without keepalives, a client of a server that has lost power waits for hours.
  const client = new Client({
    connectionTimeoutMillis: 3000,
    keepAlive: true,
    keepAliveInitialDelayMillis: 2000,
    query_timeout: 35000,
  });
  await client.connect();
  const requestId = randomUUID();
  for (;;) {
    try {
      await client.query('CALL book($1, $2, $3, $4, $5, $6)', [requestId, 1, 1, 2, 1, 450]);
      break;
    } catch (error) {
      if (!['40001', '40P01'].includes(error.code)) throw error;
    }
  }
  console.log('booked', requestId);
  await client.end();
}

bookSlot();
