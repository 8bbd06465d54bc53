/** Seeded requests at and past the limits of the API, beside an ordinary client. */
package io.froe.testing.stress;
