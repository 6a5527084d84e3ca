# Parquet values were changed on their way in

A float went into an integer by way of its shortest decimal, and a value in a folder's name was read as COPY reads text, which rounds.

An integer now takes the float's own value. `parquet/spelt.rs` refuses text of which the reader would lose something: a decimal's or a float's digits, a date's time, a timestamp's zone,
digits of a second beyond the sixth, and the blanks beyond a `varchar`'s length. The last two hold for a file's strings too.

Tests: the reproduction, and `values_that_parquet_spells_as_text_arrive_exactly_or_not_at_all`. It cost nothing.
An independent review added the same check for each element of an array in a folder's name.
