-- The five cheapest of 20 adjacent slots, each with its wagon. Any 20 adjacent ids have the fares
-- 0 to 19, so the last row is known. A wrong one ends the client with a division by zero.
\set site case when random(1, 1000000) <= :remote_threshold then (:home + random(0, greatest(:site_count - 2, 0))) % :site_count + 1 else :home end
\set rank int(pow(random(0, 999999999) / 1000000000.0, :skew) * (:slot_count - 1))
\set first_id least((:rank * 2654435761 + :key_offset) % :slot_count + 1, :slot_count - 19)
\set last_id :first_id + 19
\set id 0
SELECT s.site AS found_site, s.id, s.id * 7 % 20 AS fare, s.route, s.departs_at, s.available,
       substr(w.serial_number, 2) AS serial_number
FROM slots s JOIN wagons w ON w.site = s.site AND w.id = s.id % :wagon_count + 1
WHERE s.site = :site AND s.id BETWEEN :first_id AND :last_id AND s.available > 0
ORDER BY fare LIMIT 5 \aset
\set is_correct 1 / case when :id = :last_id - (:last_id + 8) % 20 and :found_site = :site and :serial_number = (:id % :wagon_count + 1) * 2654435761 % 999999999989 then 1 else 0 end
