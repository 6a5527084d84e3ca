//! Golden plans, on the freight schema with the statistics of 100 million events.

mod aggregates;
mod close;
mod feedback;
mod fetches;
mod freight;
mod joins;
mod motions;
mod narrow;
mod others_mistakes;
mod rewrites;
mod writes;
