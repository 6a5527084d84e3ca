//! A store, driven through its public interface, on a real disk.

mod damage;
mod folder;
mod listings;
mod measurements;
mod paging;
mod parts;
mod recovery;
mod rewrites;
mod snapshots;
mod takeover;
