"""Books in one round trip, through the procedure in schema.sql."""
import asyncio
import uuid

import asyncpg


async def book_slot():
    # asyncpg has no keepalive settings, so a timeout detects a server that has lost power.
    connection = await asyncpg.connect(timeout=3, command_timeout=35)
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
