# A bucket's folder marker was taken for a file

The client lists the empty object `a/` as `a`, so a load read it and an export found its folder not empty.

`Key::beneath` now asks for each empty object by its listed key, and passes it over if there is none. It passes over Hadoop's `_$folder$` too. Test: the reproduction. Cost: a request for each empty object.
