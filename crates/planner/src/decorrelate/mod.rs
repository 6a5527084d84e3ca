//! Removes the dependence of subqueries on the rows around them.

use model::Result;
use plan::Columns;
use plan::logical::Logical;

pub fn decorrelate(root: Logical, _columns: &mut Columns) -> Result<Logical> {
    Ok(root)
}
