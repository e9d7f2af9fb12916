-- Keys and filters.
SELECT * FROM slots WHERE id = ANY('{1,2,2,99}') AND site = ANY('{1,3,7}');
SELECT * FROM slots WHERE id <> ALL('{1, 2}'::smallint[]);
SELECT * FROM slots WHERE id <> ALL('{1,NULL}');
SELECT * FROM slots WHERE id = ANY('{1.0,2.5}'::numeric[]);
SELECT * FROM slots WHERE id = ANY('{1.4,2.5}'::numeric[]::integer[]);
SELECT * FROM slots WHERE id = ANY('{}') OR site = ANY(ARRAY[2]::bigint[]);
SELECT * FROM slots WHERE '{1}'::integer[] IS NULL OR id = ANY('{1}'::text::integer[]);
SELECT site, count(*) FROM slots GROUP BY 1 HAVING site = ANY('{1,2}');
SELECT s.id, b.id FROM slots s LEFT JOIN bookings b ON b.slot_id = s.id AND b.id = ANY('{1,2}');
SELECT id FROM slots s WHERE EXISTS (SELECT 1 FROM bookings WHERE slot_id = s.id AND s.site = ANY('{1}'));
UPDATE slots SET available = available + 1 WHERE site = ANY('{1,2}') AND id = ANY('{1}');
UPDATE slots SET route = 'x' WHERE id = ANY('{2}') RETURNING site, site = ANY('{2}');
SELECT * FROM slots;
DELETE FROM bookings WHERE id = ANY('{1,3}') RETURNING *;
-- NULL and empty arrays.
SELECT 1 = ANY('{}'), NULL::integer = ANY('{}'), 1 <> ALL('{}'), 1 = ANY(ARRAY[]::integer[]);
SELECT 1 = ANY(NULL), 1 <> ALL(NULL::integer[]), 1 = ANY('{2,null}'), 1 = ANY('{NULL,1}');
-- The text format.
SELECT 'a b' = ANY(' { a b , c } '), 'a ' = ANY('{a\ }'), 'a"\' = ANY('{"a\"\\"}'), '' = ANY('{""}');
SELECT 'NULL' = ANY('{"NULL"}'), 'NULL' = ANY('{\NULL}'), 'NULL' = ANY('{NULL}'), 'é' = ANY('{é}');
SELECT 'a'::char(3) = ANY('{"a  "}'), 'a'::varchar = ANY('{"a "}'), '{,}' = ANY('{"{,}"}');
SELECT date '2027-01-08' = ANY('{2027-01-08}'), true = ANY('{f,t}'), 1.50 = ANY('{1.5}');
SET TimeZone = 'Asia/Tokyo';
SELECT timestamptz '2027-01-08 00:00Z' = ANY('{2027-01-08 09:00}');
SELECT timestamptz '2027-01-07 15:00Z' = ANY('{2027-01-08}'::date[]);
SELECT date '2027-01-09' = ANY('{2027-01-08 20:00Z}'::timestamptz[]::date[]);
RESET TimeZone;
-- Errors.
SELECT 1 = ANY('1');
SELECT 1 = ANY('{1');
SELECT 1 = ANY('{1,}');
SELECT 1 = ANY('{,1}');
SELECT 1 = ANY('{1} 2');
SELECT 1 = ANY('{x}');
SELECT 1 = ANY('{3000000000}');
SELECT 'a' = ANY('{"a"b}');
SELECT 'a' = ANY('{a"b"}');
SELECT 'a' = ANY('{"a}');
SELECT 1 = ANY('{a}'::text[]);
SELECT 1 = ANY(1);
SELECT 1 = ANY(id) FROM slots;
SELECT 1 = ANY(1::integer[]);
