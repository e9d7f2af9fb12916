"""Books in one round trip, through the procedure in schema.sql."""
import asyncio
import uuid

import asyncpg


async def book_slot():
    connection = await asyncpg.connect()
    request_id = uuid.uuid4()
    while True:
        try:
            await connection.execute("CALL book($1, $2, $3, $4, $5, $6)",
                                     request_id, 1, 1, 2, 1, 450)
            break
        except (asyncpg.SerializationError, asyncpg.DeadlockDetectedError):
            continue
    print("booked", request_id)
    await connection.close()


asyncio.run(book_slot())
