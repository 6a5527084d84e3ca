//! Gives back the resident pages of the program itself.
//!
//! The kernel maps many neighbours with each page of code that is run, and never unmaps any while the machine has memory
//! to spare. They count against the cap, and soon come to more than half of the smallest one.
//!
//! Invariant: only pages that cannot have been written are given back, so each is read from the page cache when next needed.

use std::ops::Range;

use nix::libc;

/// The addresses of the program's read-only parts.
pub(crate) struct Code(Vec<Range<usize>>);

impl Code {
    pub fn find(page_bytes: usize) -> Code {
        unsafe extern "C" fn of_first(
            object: *mut libc::dl_phdr_info,
            _: usize,
            parts: *mut libc::c_void,
        ) -> libc::c_int {
            // SAFETY: the loader passes a valid description, and the list that `find` gave it.
            let (object, parts) = unsafe { (&*object, &mut *parts.cast::<Vec<Range<usize>>>()) };
            // SAFETY: a loaded object has so many headers.
            let headers = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
            for header in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
                let start = (object.dlpi_addr + header.p_vaddr) as usize;
                parts.push(start..start + header.p_filesz as usize);
            }
            // The program comes before its libraries, and this ends the search.
            1
        }
        let mut parts = Vec::<Range<usize>>::new();
        // SAFETY: `of_first` takes its last argument for this list, which outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(of_first), (&raw mut parts).cast()) };
        let whole_pages =
            |part: Range<usize>| part.start.next_multiple_of(page_bytes)..part.end / page_bytes * page_bytes;
        Code(parts.into_iter().map(whole_pages).collect())
    }

    /// It does not allocate.
    pub fn give_back(&self) {
        for part in &self.0 {
            // SAFETY: these pages are the file's, unchanged.
            unsafe { libc::madvise(std::ptr::without_provenance_mut(part.start), part.len(), libc::MADV_DONTNEED) };
        }
    }
}
