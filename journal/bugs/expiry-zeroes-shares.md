# A missing share was 0 after `declare-lost` once the window had expired

It has the cause and the fix of [rollup-share-zero](rollup-share-zero.md).
