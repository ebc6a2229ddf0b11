package io.quorate.migration;

import io.quorate.store.payload.StoreException;

/** Whether a migration may round values, and a revert may drop those of an added column. The log stores the code. */
public enum DataLossPolicy {
    /**
     * A statement rounds as in MySQL, and a revert drops columns but does not round. It is the policy of a SQL client's
     * statement, and the only one that the log can hold before group version 4.
     */
    DEFAULT(0),
    /** A row that would lose information does not fit. */
    REJECT(1),
    /** The operator has passed {@code --accept-data-loss}. */
    ACCEPT(2);

    private final int code;

    DataLossPolicy(int code) {
        this.code = code;
    }

    int getCode() {
        return code;
    }

    static DataLossPolicy fromCode(int code) {
        for (DataLossPolicy policy : values()) {
            if (policy.code == code) {
                return policy;
            }
        }
        throw new StoreException("unknown data loss policy " + code + "; upgrade this node");
    }
}
