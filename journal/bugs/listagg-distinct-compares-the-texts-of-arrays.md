# `listagg(DISTINCT)` compared the texts of arrays

Left open by [the fix for numbers](listagg-distinct-lists-equal-numbers-apart.md). `{1}` and `{1.0}` were listed apart, as were `1` and `1.0` under a delimiter that is a column.

- **Cause.** That fix collected the values in an array, which can hold neither arrays nor a delimiter for each.
- **Fix.** It collects each delimiter and text, and the keys of the value and the delimiter tell the pairs apart. That serves rows too.
- **Test.** The reproduction of this name.
- **Cost.** The collected array also holds the delimiters, so it reaches its limit sooner.
