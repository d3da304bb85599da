//! Lets each thread use its freed blocks again, without the heap's lock.
//!
//! A box has one heap, to save memory. glibc locks it for every block over 1 kB and for every one that grows or is cleared,
//! so threads that map side by side would mostly wait for each other.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::RefCell;

/// Larger blocks are few, and rounding them up would waste much.
const BLOCK_BYTES_MAX: usize = 64 << 10;
const ALIGN: usize = 16;
/// So a block is at most an eighth larger than was asked for.
const SIZES_PER_DOUBLING: usize = 8;
const SIZES: usize = SIZES_PER_DOUBLING * ((BLOCK_BYTES_MAX / ALIGN / SIZES_PER_DOUBLING).ilog2() as usize + 1);
const KEPT_PER_SIZE_MAX: usize = 16;
const KEPT_BYTES_MAX: usize = 2 << 20;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

thread_local! {
    static KEPT: RefCell<Kept> = const { RefCell::new(Kept { stacks: [(0, [std::ptr::null_mut(); KEPT_PER_SIZE_MAX]); SIZES], bytes: 0 }) };
}

/// The number of one of the sizes that blocks are rounded up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Size(usize);

impl Size {
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= BLOCK_BYTES_MAX && layout.align() <= ALIGN).then(|| {
            let steps = layout.size().saturating_sub(1) / ALIGN;
            let doublings = (steps / SIZES_PER_DOUBLING).max(1).ilog2() as usize;
            Self(doublings * SIZES_PER_DOUBLING + (steps >> doublings))
        })
    }

    fn layout(self) -> Layout {
        let doublings = (self.0 / SIZES_PER_DOUBLING).saturating_sub(1);
        let bytes = ((self.0 - doublings * SIZES_PER_DOUBLING + 1) * ALIGN) << doublings;
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(bytes, ALIGN) }
    }
}

/// Free blocks from [`System`], each with the layout of its size.
struct Kept {
    stacks: [(usize, [*mut u8; KEPT_PER_SIZE_MAX]); SIZES],
    bytes: usize,
}

impl Kept {
    fn take(&mut self, size: Size) -> Option<*mut u8> {
        let (count, blocks) = &mut self.stacks[size.0];
        *count = count.checked_sub(1)?;
        self.bytes -= size.layout().size();
        Some(blocks[*count])
    }

    fn keep(&mut self, size: Size, block: *mut u8) {
        if self.bytes + size.layout().size() > KEPT_BYTES_MAX {
            self.release();
        }
        let (count, blocks) = &mut self.stacks[size.0];
        if *count == KEPT_PER_SIZE_MAX {
            // SAFETY: the block is free, and came from there with this layout.
            return unsafe { System.dealloc(block, size.layout()) };
        }
        blocks[*count] = block;
        *count += 1;
        self.bytes += size.layout().size();
    }

    fn release(&mut self) {
        for size in (0..SIZES).map(Size) {
            while let Some(block) = self.take(size) {
                // SAFETY: as above.
                unsafe { System.dealloc(block, size.layout()) };
            }
        }
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.release();
    }
}

struct Allocator;

// SAFETY: a layout decides by itself whether it has a size and which. Such a block always comes from `System` with that
// size's layout, which is no smaller and no less aligned, and goes back with it. All others pass straight through.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = Size::of(layout);
        let kept = size.and_then(|size| KEPT.try_with(|kept| kept.borrow_mut().take(size)).ok()?);
        kept.unwrap_or_else(|| unsafe { System.alloc(size.map_or(layout, Size::layout)) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let size = Size::of(layout);
        if size.is_none_or(|size| KEPT.try_with(|kept| kept.borrow_mut().keep(size, block)).is_err()) {
            unsafe { System.dealloc(block, size.map_or(layout, Size::layout)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Size::of(layout).is_none() {
            return unsafe { System.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match (Size::of(layout), Size::of(wanted)) {
            (None, None) => unsafe { System.realloc(block, layout, bytes) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
