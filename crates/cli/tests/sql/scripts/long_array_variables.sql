-- A routine reads the elements and the bounds of a long array where it lies, whatever has been assigned to it since.
CREATE FUNCTION walked() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    words text[] := ARRAY(SELECT nullif(repeat('w', n % 7), 'www') || n FROM generate_series(1, 400) n);
    seen text := '';
    holder record;
BEGIN
    FOR n IN REVERSE array_upper(words, 1) .. 2 BY 3 LOOP
        words[n] := words[n - 1] || right(words[400], 2);
    END LOOP;
    words[513] := 'last';
    FOR n IN array_lower(words, 1) - 2 .. cardinality(words) + 2 LOOP
        seen := seen || coalesce(words[n], '-');
    END LOOP;
    seen := concat(md5(seen), words[NULL], words[(SELECT 65)], words['64'], words[128.6], array_length(words, 2));
    words := words[100:];
    SELECT words AS first, ARRAY(SELECT n / 4.0 FROM generate_series(1, 300) n)::numeric(6, 2)[] AS second INTO holder;
    RETURN concat_ws(' ', seen, words[129], array_length(words, 1), holder.first[200], holder.second[200]);
END $$;
SELECT walked();
