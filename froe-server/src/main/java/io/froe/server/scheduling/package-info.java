/**
 * Runs requests on worker threads within the memory budget, and turns their failures into
 * rejections.
 */
package io.froe.server.scheduling;
