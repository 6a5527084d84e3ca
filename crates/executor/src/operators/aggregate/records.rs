//! Keeps all of a group's states side by side in one record, so that updating them costs one cache miss and not one each.
//!
//! Invariant: in each of the first `count` records, every field holds a valid value of its type, suitably aligned.

use std::any::TypeId;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::{Index, IndexMut};

/// The unit of allocation, which gives every record the greatest alignment that a field may need.
#[derive(Clone, Copy)]
#[repr(align(16))]
struct Chunk(#[expect(dead_code, reason = "it is read through pointers")] MaybeUninit<[u8; 16]>);

#[derive(Default)]
pub struct Records {
    /// The type and offset of each field.
    fields: Vec<(TypeId, usize)>,
    /// Where the last field ends.
    end: usize,
    alignment: usize,
    /// A record with the initial value of each field.
    initial: Vec<Chunk>,
    memory: Vec<Chunk>,
    count: usize,
    /// About how many records to make room for at once, so as not to copy them again and again.
    pub expected: usize,
}

/// The position of a field among those of its [`Records`].
#[derive(Clone, Copy)]
pub struct Field(usize);

impl Records {
    /// Adds a field to the layout, while there are no records. Returns `None` for a type that owns other memory.
    pub fn add_field<T: Send + 'static>(&mut self, initial: T) -> Option<Field> {
        assert_eq!(self.count, 0, "existing records would lack the field");
        if std::mem::needs_drop::<T>() || align_of::<T>() > align_of::<Chunk>() {
            return None;
        }
        let offset = self.end.next_multiple_of(align_of::<T>());
        self.end = offset + size_of::<T>();
        self.alignment = self.alignment.max(align_of::<T>());
        self.initial.resize(self.stride().div_ceil(size_of::<Chunk>()), Chunk(MaybeUninit::uninit()));
        // SAFETY: `initial` has room up to `end`, and the offset is aligned.
        unsafe { self.initial.as_mut_ptr().byte_add(offset).cast::<T>().write(initial) };
        self.fields.push((TypeId::of::<T>(), offset));
        Some(Field(self.fields.len() - 1))
    }

    /// The bytes of one record.
    pub fn stride(&self) -> usize {
        self.end.next_multiple_of(self.alignment.max(1))
    }

    pub fn capacity_bytes(&self) -> usize {
        self.memory.capacity() * size_of::<Chunk>()
    }

    /// Adds initial records until there are `count`.
    pub fn grow(&mut self, count: usize) {
        if count <= self.count {
            return;
        }
        let stride = self.stride();
        let chunks = (count * stride).div_ceil(size_of::<Chunk>());
        if self.memory.capacity() == 0 {
            self.memory.reserve_exact((self.expected + self.expected / 8) * stride / size_of::<Chunk>());
        }
        self.memory.reserve(chunks - self.memory.len());
        let bytes = (count - self.count) * stride;
        // SAFETY: a chunk may be uninitialised, and there is room for `count` records. Each copy reads only records
        // that are written, and doubles them. No field owns anything, so its bytes may be copied.
        unsafe {
            self.memory.set_len(chunks);
            let first = self.memory.as_mut_ptr().cast::<u8>().add(self.count * stride);
            first.copy_from_nonoverlapping(self.initial.as_ptr().cast(), stride);
            let mut written = stride;
            while written < bytes {
                let more = written.min(bytes - written);
                first.add(written).copy_from_nonoverlapping(first, more);
                written += more;
            }
        }
        self.count = count;
    }

    /// Drops every record, and frees their memory.
    pub fn clear(&mut self) {
        self.memory = Vec::new();
        self.count = 0;
    }

    /// One field of every record.
    pub fn column<T: 'static>(&mut self, field: Field) -> Strided<'_, T> {
        let (type_id, offset) = self.fields[field.0];
        assert_eq!(type_id, TypeId::of::<T>(), "a field is read as the type that it was added with");
        let first = self.memory.as_mut_ptr().wrapping_byte_add(offset).cast();
        Strided { first, stride: self.stride(), count: self.count, borrow: PhantomData }
    }
}

/// Like a mutable slice, except that its values may lie some way apart.
pub struct Strided<'a, T> {
    first: *mut T,
    stride: usize,
    count: usize,
    borrow: PhantomData<&'a mut T>,
}

impl<'a, T> From<&'a mut [T]> for Strided<'a, T> {
    fn from(values: &'a mut [T]) -> Self {
        Self { first: values.as_mut_ptr(), stride: size_of::<T>(), count: values.len(), borrow: PhantomData }
    }
}

impl<T> Strided<'_, T> {
    pub fn count(&self) -> usize {
        self.count
    }

    /// # Safety
    /// The position is below [`Self::count`].
    #[inline(always)]
    pub unsafe fn get_unchecked_mut(&mut self, position: usize) -> &mut T {
        // SAFETY: this is an element of a borrowed slice, or a field of a borrowed record, and the borrow is exclusive.
        unsafe { &mut *self.first.byte_add(position * self.stride) }
    }
}

impl<T> Index<usize> for Strided<'_, T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, position: usize) -> &T {
        assert!(position < self.count);
        // SAFETY: this is an element of a borrowed slice, or a field of a borrowed record.
        unsafe { &*self.first.byte_add(position * self.stride) }
    }
}

impl<T> IndexMut<usize> for Strided<'_, T> {
    #[inline(always)]
    fn index_mut(&mut self, position: usize) -> &mut T {
        assert!(position < self.count);
        // SAFETY: the position has just been checked.
        unsafe { self.get_unchecked_mut(position) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_of_any_size_keep_their_values_as_records_are_added() {
        let mut records = Records::default();
        let small = records.add_field(7i16).unwrap();
        let wide = records.add_field(-1i128).unwrap();
        let odd = records.add_field([1u8, 2, 3]).unwrap();
        assert!(records.add_field(String::new()).is_none());
        for count in [1, 2, 9, 1000] {
            records.grow(count);
            records.column::<i128>(wide)[count - 1] = count as i128;
        }
        for record in 0..1000 {
            let expected = if [0, 1, 8, 999].contains(&record) { record as i128 + 1 } else { -1 };
            assert_eq!(records.column::<i128>(wide)[record], expected);
            assert_eq!(records.column::<i16>(small)[record], 7);
            assert_eq!(records.column::<[u8; 3]>(odd)[record], [1, 2, 3]);
        }
    }
}
