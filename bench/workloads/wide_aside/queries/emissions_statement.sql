-- A quarter's statement by month and service, with floats turned into exact figures and each charge at several rates.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..90
SELECT substr(CAST(event_date AS text), 1, 7) AS month, service,
       sum(CAST(co2_kg AS numeric(14,6))) AS co2_kg, sum(CAST(distance_km AS numeric(14,6))) AS distance_km, sum(CAST(eta_hours AS numeric(14,6))) AS hours,
       sum(fuel_charge + 1) AS levy_1, sum(fuel_charge + 2) AS levy_2, sum(fuel_charge + 3) AS levy_3, sum(fuel_charge + 5) AS levy_5,
       sum(fuel_charge + 8) AS levy_8, sum(fuel_charge + 13) AS levy_13, sum(length_cm + 2) AS padded_2, sum(length_cm + 4) AS padded_4,
       sum(length_cm + 6) AS padded_6, sum(length_cm + 10) AS padded_10, sum(duty) AS duty, sum(tax) AS tax, sum(insurance) AS insurance,
       sum(discount) AS discount, sum(storage_fee) AS storage, avg(speed_kmh) AS speed, avg(signal_dbm) AS signal
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
GROUP BY 1, 2
ORDER BY 1, 2;
