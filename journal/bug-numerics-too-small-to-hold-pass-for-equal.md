# Numerics too small to hold pass for equal

**Still open.** Values under 1e-38 all [go on as 1e-38](bug-small-numerics-become-zero.md) where they are not shown. So two columns of them compare as equal, their difference is zero in a condition, and their variance is zero. On 220bd883 they were all zero, with the same answers.

Their square root is 1e-19, and several factors under 1e16 can magnify one into view. There a zero was often right, but it takes a threshold under 1e-19, or factors of 1e30 together.

Failing at each comparison of columns would refuse `weight = (SELECT max(weight) ...)` over groups of which only some matter. The cure is a numeric with an exponent, which was not tried.
