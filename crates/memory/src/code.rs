//! Keeps few pages of the program itself resident.
//!
//! The kernel maps many neighbours with each page of code that is run, and never unmaps any while the machine has memory
//! to spare. They count against the cap, and can come to more than half of the smallest one. But it maps none beyond the
//! end of a mapping, so the program is divided into short ones. `journal/resident-code.md` has the figures.
//!
//! Invariant: only pages that cannot have been written are given back, so each is read from the page cache when next needed.

use std::ops::Range;

use nix::libc;

/// A fault in the program makes at most so much of it resident.
const MIN_MAPPING_BYTES: usize = 32 << 10;
/// A larger program gets longer mappings, since by default a process may have only 65,530.
const MAX_MAPPINGS: usize = 8192;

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

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    /// Divides the program into short mappings. If the kernel refuses, more pages are resident, as the guard will see.
    /// It does not allocate.
    pub fn divide(&self) {
        let length = self.bytes().div_ceil(MAX_MAPPINGS).next_power_of_two().max(MIN_MAPPING_BYTES);
        for part in &self.0 {
            // The kernel joins neighbours unless they differ, so every second one is marked. The first has the program's
            // header, which is all that a core dump holds of these pages.
            for start in (part.start + length..part.end).step_by(2 * length) {
                let length = length.min(part.end - start);
                // SAFETY: the advice changes no contents.
                unsafe { libc::madvise(std::ptr::without_provenance_mut(start), length, libc::MADV_DONTDUMP) };
            }
        }
    }

    /// It does not allocate.
    pub fn give_back(&self) {
        for part in &self.0 {
            // SAFETY: these pages are the file's, unchanged.
            unsafe { libc::madvise(std::ptr::without_provenance_mut(part.start), part.len(), libc::MADV_DONTNEED) };
        }
    }
}
