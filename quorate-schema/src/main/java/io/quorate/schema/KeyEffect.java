package io.quorate.schema;

/** What a layout change does to the encoded keys of some columns, from the strongest guarantee to the weakest. */
public enum KeyEffect {
    /** Every row that fits keeps its key bytes. */
    SAME_BYTES,
    /** Key bytes change, but keys stay distinct and in the same order. */
    ORDER_PRESERVED,
    /** Distinct keys stay distinct, also those of rows that exist at different times. */
    DISTINCT,
    /** Distinct keys can become equal. */
    MAY_COLLIDE;

    public boolean keepsOrder() {
        return this == SAME_BYTES || this == ORDER_PRESERVED;
    }
}
